"""The AWS resources of a platform, as one CloudFormation stack."""
