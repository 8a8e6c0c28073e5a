# The worker image. See docs/guides/aws.md. tests/platforms/aws/test_image.py runs the ENV, the
# last RUN, the ENTRYPOINT and the CMD of this file.

# Empty, unless `--build-context user-code=DIR` replaces it.
FROM scratch AS user-code

# The kernels target a baseline CPU, so their cache is valid on whichever one Lambda provides.
FROM python:3.11-slim AS base-arm64
ENV NUMBA_CPU_NAME=neoverse-n1 NUMBA_CPU_FEATURES=+neon
FROM python:3.11-slim AS base-amd64
ENV NUMBA_CPU_NAME=x86-64-v3 NUMBA_CPU_FEATURES=+avx2

FROM base-${TARGETARCH}

# "torch" adds PyTorch, for the model types dcn and torch.
ARG EXTRAS=""
# The version of every package. `make lock` writes this file.
COPY image.lock /build/
RUN if echo "$EXTRAS" | grep -qw torch; then \
        pip install --no-cache-dir --constraint /build/image.lock --no-deps torch \
            --index-url https://download.pytorch.org/whl/cpu; \
    fi
COPY pyproject.toml README.md /build/
COPY src /build/src
RUN pip install --no-cache-dir --constraint /build/image.lock "/build${EXTRAS:+[$EXTRAS]}" \
    && rm -r /build

# MALLOC_ARENA_MAX keeps a warm process from growing: see journal/aws-review.md.
# Arrow's own allocator would retain memory for each reading thread: see journal/worker-cpu.md.
ENV NUMBA_CACHE_DIR=/var/task/numba \
    OMP_NUM_THREADS=1 \
    OPENBLAS_NUM_THREADS=1 \
    MKL_NUM_THREADS=1 \
    TOKIO_WORKER_THREADS=1 \
    MALLOC_ARENA_MAX=2 \
    ARROW_DEFAULT_MEMORY_POOL=system \
    PYTHONPATH=/var/task

# The modules that `model.builder` names.
COPY --from=user-code . /var/task/

RUN python -m compileall -q -f -j0 --invalidation-mode unchecked-hash /var/task /usr/local/lib \
        -x '/tests?/|py3[0-9]+_' \
    && python -m scatterfit.warmup \
    && chmod -R a+rX /var/task

ENTRYPOINT ["python", "-m", "awslambdaric"]
CMD ["scatterfit.service.handler.handle_event"]
