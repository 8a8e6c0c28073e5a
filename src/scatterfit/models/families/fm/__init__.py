"""The factorization machine, and logistic regression as its case without factors."""
