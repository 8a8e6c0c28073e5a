"""The wire protocol, as unmodified boto3 sees it."""

import base64
import io
import os
import random
import urllib.error
import urllib.request
import zlib

import pytest
from botocore.exceptions import ClientError
from msgspec.structs import replace

from tests.minio import create_s3_client

TARGET = {"Bucket": "main", "Key": "object"}


def get_error_code(method, **arguments):
    with pytest.raises(ClientError) as caught:
        method(**arguments)
    return caught.value.response["Error"]["Code"]


def list_names(client, **arguments):
    names = []
    for page in client.get_paginator("list_objects_v2").paginate(Bucket="main", **arguments):
        names += [item["Key"] for item in page.get("Contents", [])]
        names += [item["Prefix"] for item in page.get("CommonPrefixes", [])]
    return names


def change_header(client, operation, name, value):
    """Send `value`, or with None no such header, in later requests of `operation`."""

    def change_request(request, **_):
        del request.headers[name]
        if value is not None:
            request.headers[name] = value

    client.meta.events.register(f"before-sign.s3.{operation}", change_request)


def test_buckets_must_be_created(client):
    assert get_error_code(client.put_object, Bucket="new", Key="a") == "NoSuchBucket"
    client.create_bucket(Bucket="new")
    assert client.head_bucket(Bucket="new")["ResponseMetadata"]["HTTPStatusCode"] == 200
    for name in ("..", "a..b", "192.168.5.4"):
        assert get_error_code(client.create_bucket, Bucket=name) == "InvalidBucketName"


def test_conditions_and_ranges(client):
    etag = client.put_object(**TARGET, Body=b"0123456789", IfNoneMatch="*")["ETag"]
    assert get_error_code(client.put_object, **TARGET, IfNoneMatch="*") == "PreconditionFailed"
    assert get_error_code(client.get_object, **TARGET, IfNoneMatch=etag) == "304"
    assert get_error_code(client.get_object, **TARGET, Range="bytes=10-") == "InvalidRange"
    for header, expected in [("2-4", b"234"), ("8-", b"89"), ("-3", b"789"), ("9-99", b"9")]:
        response = client.get_object(**TARGET, Range=f"bytes={header}", IfMatch=etag)
        assert response["Body"].read() == expected


def test_any_key_stays_inside_its_bucket(client):
    keys = ["..", ".", "../../x", "a", "a/", "a/b", "a//b", "/a", "\n", "%2F", "é" * 512, "k" * 255]
    for key in keys:
        client.put_object(Bucket="main", Key=key, Body=key.encode())
    assert list_names(client, MaxKeys=5) == sorted(keys)
    for key in keys:
        assert client.get_object(Bucket="main", Key=key)["Body"].read() == key.encode()
    client.delete_object(Bucket="main", Key=keys[0])
    client.delete_objects(Bucket="main", Delete={"Objects": [{"Key": key} for key in keys[1:]]})
    assert list_names(client) == []
    assert get_error_code(client.put_object, Bucket="main", Key="k" * 1025) == "KeyTooLongError"


def test_delimiter_groups_keys_across_pages(client):
    for key in ["p/a/1", "p/a/2", "p/b", "p/c/1", "q"]:
        client.put_object(Bucket="main", Key=key)
    assert list_names(client, Prefix="p/", Delimiter="/", MaxKeys=1) == ["p/a/", "p/b", "p/c/"]
    assert list_names(client, StartAfter="p/b") == ["p/c/1", "q"]
    assert list_names(client, Prefix="p/", Delimiter="/", StartAfter="p/a/1") == ["p/b", "p/c/"]


def test_listing_repeats_its_position_and_has_the_time_of_head(client):
    for key in ("a b", "c", "object"):
        client.put_object(Bucket="main", Key=key)
    page = client.list_objects_v2(Bucket="main", StartAfter="a b", MaxKeys=1)
    assert page["StartAfter"] == "a b"
    token = page["NextContinuationToken"]
    page = client.list_objects_v2(Bucket="main", ContinuationToken=token)
    assert page["ContinuationToken"] == token
    assert page["Contents"][0]["LastModified"] == client.head_object(**TARGET)["LastModified"]


@pytest.mark.parametrize("page_size", [1, 1000])
def test_listing_of_an_idle_bucket_shows_later_changes(client, tmp_path, page_size):
    def list_directory():
        return sorted(list_names(client, Prefix="a/", Delimiter="/", MaxKeys=page_size))

    for key in ("a", "a/b/1", "a/b/2", "a/b0", "a/c/d/1", "b/1"):
        client.put_object(Bucket="main", Key=key)
    os.utime(tmp_path / "buckets/main", (1, 1))
    assert list_directory() == ["a/b/", "a/b0", "a/c/"]
    client.put_object(Bucket="main", Key="a/d")
    assert list_directory() == ["a/b/", "a/b0", "a/c/", "a/d"]
    os.utime(tmp_path / "buckets/main", (2, 2))
    assert list_directory() == ["a/b/", "a/b0", "a/c/", "a/d"]


def test_invalid_bulk_deletions_delete_nothing(client):
    def get_deletion_error(**conditions):
        document = {"Objects": [{"Key": "object", **conditions}]}
        return get_error_code(client.delete_objects, Bucket="main", Delete=document)

    client.put_object(**TARGET)
    assert get_deletion_error(ETag="other") == get_deletion_error(VersionId="1") == "NotImplemented"
    change_header(client, "DeleteObjects", "x-amz-checksum-crc32", None)
    assert get_deletion_error() == "InvalidRequest"
    assert list_names(client) == ["object"]


def test_managed_multipart_transfer(client):
    data = random.Random(0).randbytes(20_000_000)
    downloaded = io.BytesIO()
    client.upload_fileobj(io.BytesIO(data), "main", "object")
    client.download_fileobj("main", "object", downloaded)
    assert downloaded.getvalue() == data


def test_invalid_multipart_uploads_write_nothing(client):
    upload = TARGET | {"UploadId": client.create_multipart_upload(**TARGET)["UploadId"]}
    parts = [
        {"PartNumber": n, "ETag": client.upload_part(**upload, PartNumber=n, Body=b"x")["ETag"]}
        for n in (1, 2)
    ]

    def get_completion_error(parts, **arguments):
        complete = client.complete_multipart_upload
        return get_error_code(complete, **upload, MultipartUpload={"Parts": parts}, **arguments)

    assert get_completion_error([]) == "MalformedXML"
    assert get_completion_error(parts[:1], MpuObjectSize=2) == "InvalidRequest"
    assert get_completion_error(parts) == "EntityTooSmall"
    assert get_completion_error(parts[::-1]) == "InvalidPartOrder"
    assert get_completion_error([parts[0] | {"ETag": "other"}]) == "InvalidPart"
    client.abort_multipart_upload(**upload)
    assert get_completion_error(parts[:1]) == "NoSuchUpload"
    assert list_names(client) == []


def test_completion_takes_the_checksum_of_the_object(client):
    upload = TARGET | {"UploadId": client.create_multipart_upload(**TARGET)["UploadId"]}
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}
    checksum = base64.b64encode(zlib.crc32(b"x").to_bytes(4)).decode()
    client.complete_multipart_upload(
        **upload, MultipartUpload={"Parts": [part]}, ChecksumCRC32=checksum, MpuObjectSize=1
    )
    assert client.get_object(**TARGET)["Body"].read() == b"x"


def test_aws_chunked_body_is_decoded(client):
    """boto3 selects trailing checksums by itself only over TLS, so the test selects them."""

    def select_trailer(params, **_):
        params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"

    encodings = []
    client.meta.events.register("before-call.s3.PutObject", select_trailer)
    client.meta.events.register(
        "before-send.s3.PutObject",
        lambda request, **_: encodings.append(request.headers["Content-Encoding"]),
    )
    data = random.Random(1).randbytes(6_000_000)
    client.put_object(**TARGET, Body=io.BytesIO(data))
    assert encodings == [b"aws-chunked"]
    assert client.get_object(**TARGET)["Body"].read() == data


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("x-amz-checksum-crc32", "AAAAAA==", "BadDigest"),
        ("x-amz-checksum-sha512", "A" * 86 + "==", "BadDigest"),
        ("content-md5", "A" * 22 + "==", "BadDigest"),
        ("content-md5", "text", "InvalidDigest"),
        ("x-amz-decoded-content-length", str(6 * 2**30), "EntityTooLarge"),
        ("x-amz-write-offset-bytes", "0", "NotImplemented"),
    ],
)
def test_wrong_header_writes_nothing(client, name, value, expected):
    change_header(client, "PutObject", name, value)
    code = get_error_code(client.put_object, **TARGET, Body=b"data")
    assert (code, list_names(client)) == (expected, [])


def test_body_must_have_its_signed_hash_and_a_length(client):
    def replace_body(request, **_):
        request.body = b"atad"
        if is_chunked:
            del request.headers["Content-Length"]
            request.headers["Transfer-Encoding"] = "chunked"

    client.meta.events.register("before-send.s3.PutObject", replace_body)
    for is_chunked in (False, True):
        expected = "MissingContentLength" if is_chunked else "XAmzContentSHA256Mismatch"
        assert get_error_code(client.put_object, **TARGET, Body=b"data") == expected


def test_unsupported_features_are_refused(client):
    assert get_error_code(client.copy_object, **TARGET, CopySource="main/a") == "NotImplemented"
    assert get_error_code(client.put_object, **TARGET, IfMatch="etag") == "NotImplemented"
    assert get_error_code(client.put_object_acl, **TARGET, ACL="private") == "NotImplemented"


def test_credentials_are_required(server, credentials):
    for field, expected in [
        ("access_key_id", "InvalidAccessKeyId"),
        ("secret_access_key", "SignatureDoesNotMatch"),
    ]:
        client = create_s3_client(server.endpoint, replace(credentials, **{field: "incorrect"}))
        assert get_error_code(client.put_object, **TARGET, Body=b"data") == expected
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for path in ["main/object", "_scatterfit/report"]:
        with pytest.raises(urllib.error.HTTPError, match="403"):
            opener.open(f"{server.endpoint}/{path}")


def test_object_of_a_run_has_the_etag_form_of_earlier_emulators(client):
    response = client.put_object(Bucket="main", Key="runs/a/inputs/0", Body=b"rows")
    assert set(response["ETag"]) <= set('"-0123456789abcdef')
