from scatterfit.models.network.rounds import RoundPlan


def create_plan(shard_count, momentum=0.0, iteration_count=0):
    return RoundPlan(shard_count, 1, 1.0, 1.0, 9.0, 1.0, 1.0, 0.1, momentum, iteration_count)
