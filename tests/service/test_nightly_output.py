"""What a second night prints about values that follow from its logs."""

import numpy as np
import pandas as pd

import scatterfit
from scatterfit.cli.comparison import print_comparison
from scatterfit.cli.display import format_result
from scatterfit.emulator.launcher import open_local_emulator
from tests.released.sample_store import EMULATOR, create_job
from tests.service.serving.logs import DATA, generate_rows


def test_settings_column_omits_the_fraction_of_the_divergence_check(capsys):
    settings = [
        {"model": {"type": "fm"}, "training": {"seed": seed, "divergence_check_fraction": 1 / seed}}
        for seed in (1, 2)
    ]
    print_comparison([["RUN"], ["a"], ["b"]], [None, None], settings)
    assert capsys.readouterr().out.splitlines()[1].split() == ["a", "fm", "seed=1"]


def test_note_names_the_shared_bin_of_a_counter_that_varies(tmp_path, caplog):
    run_id = None
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        for day in (1, 2, 3):  # The third night recognizes the counter and adds no bins.
            job = create_job(tmp_path, day, registry=None) | {"warm_start_run": run_id}
            rows = pd.read_csv(job["data"]["train"])
            rows["counter"] = len(rows) * day + np.arange(len(rows))
            rows.to_csv(job["data"]["train"], index=False)
            del job["data"]["holdout"]
            job["data"]["numeric"] = ["counter"]
            run_id = scatterfit.train(job, platform=platform).run_id
    assert "'counter' (after binning: its values share one bin)" in caplog.text


def test_second_night_says_that_its_tuning_is_inherited(tmp_path):
    def create_night(seed, row_count):
        generate_rows(row_count, seed).to_csv(f"{seed}.csv", index=False)
        return {"data": DATA | {"train": f"{seed}.csv"}, "workers": {"count": 1}}

    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        first = scatterfit.train(create_night(0, 25_000), platform=platform)
        job = create_night(1, 3000) | {"warm_start_run": first.run_id}
        assert scatterfit.plan(job, platform=platform).warm_start_run == first.run_id
        second = scatterfit.train_reference(job, platform=platform)
    assert "(on 25,000 rows)" in format_result(first)
    assert "(inherited from the base)" in format_result(second)
