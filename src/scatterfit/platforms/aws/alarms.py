"""The alarms of a stack, and the topic that they notify."""

from scatterfit.platforms.aws.roles import Json
from scatterfit.platforms.aws.settings import Deployment

OUTCOME_PATTERN = '{ ($.event = "outcome") && ($.needs_attention IS TRUE) }'
OUTCOME_PERIOD_SECONDS = 60
"""An alarm notifies only when its state changes, so it must clear before the next outcome."""
WATCHDOG_PERIOD_SECONDS = 900


def create_alarm_resources(deployment: Deployment) -> dict[str, Json]:
    """Return the resources by logical id. They refer to `LogGroup` and `Watchdog`."""
    name = deployment.name
    namespace = f"scatterfit/{name}"
    transformation = {"MetricNamespace": namespace, "MetricName": "BadOutcomes", "MetricValue": "1"}
    subscriptions = [{"Protocol": "email", "Endpoint": email} for email in deployment.alarm_emails]
    return {
        "AlarmTopic": {
            "Type": "AWS::SNS::Topic",
            "Properties": {"TopicName": f"{name}-alarms", "Subscription": subscriptions},
        },
        "OutcomeFilter": {
            "Type": "AWS::Logs::MetricFilter",
            "Properties": {
                "LogGroupName": {"Ref": "LogGroup"},
                "FilterPattern": OUTCOME_PATTERN,
                "MetricTransformations": [transformation | {"DefaultValue": 0}],
            },
        },
        "OutcomeAlarm": _create_alarm(
            AlarmName=f"{name}-outcome",
            AlarmDescription="A scheduled run is bad or missing: run `scatterfit schedules`.",
            Namespace=namespace,
            MetricName=transformation["MetricName"],
            Statistic="Sum",
            Period=OUTCOME_PERIOD_SECONDS,
            ComparisonOperator="GreaterThanOrEqualToThreshold",
            TreatMissingData="notBreaching",
        ),
        "WatchdogAlarm": _create_alarm(
            AlarmName=f"{name}-watchdog",
            AlarmDescription=f"The watchdog has stopped or keeps failing: see /{namespace}.",
            Metrics=[
                # Without FILL, CloudWatch judges a period without data by the periods before it.
                {"Id": "successes", "Expression": "FILL(invocations, 0) - FILL(errors, 0)"},
                *map(_query_watchdog_metric, ("Invocations", "Errors")),
            ],
            ComparisonOperator="LessThanThreshold",
            TreatMissingData="breaching",
        ),
    }


def _create_alarm(**properties: object) -> Json:
    common = {"Threshold": 1, "EvaluationPeriods": 1, "AlarmActions": [{"Ref": "AlarmTopic"}]}
    return {"Type": "AWS::CloudWatch::Alarm", "Properties": properties | common}


def _query_watchdog_metric(name: str) -> Json:
    dimensions = [{"Name": "FunctionName", "Value": {"Ref": "Watchdog"}}]
    metric = {"Namespace": "AWS/Lambda", "MetricName": name, "Dimensions": dimensions}
    statistic = {"Metric": metric, "Period": WATCHDOG_PERIOD_SECONDS, "Stat": "Sum"}
    return {"Id": name.lower(), "MetricStat": statistic, "ReturnData": False}
