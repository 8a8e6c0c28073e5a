# What can be removed from `data/`

## Problem

The package grew from 11,630 to 12,883 lines, although the one reader deleted staging. Several changes had landed side
by side, so we expected much of the growth to be duplicated or dead.

That guess was wrong. A search for names without a caller found one function. In the conversion of Arrow columns,
the expressions, the value rules and the table formats, the statements that the tests did not reach were error
paths and rare inputs. The growth is behavior: SQL types, kept notations, JSON kernels and table schemas.

## Options

All figures are measured, on one core of a loaded machine.

| Change | Cost | Result |
| --- | --- | --- |
| One helper for calls in threads, one provisional flag, one function that lists each field's hashes | None | Done |
| Find the derived columns of a field with `list_steps` instead of a regular expression | None. `'day'` in a literal no longer counts as the column `day`, which had reset a field in a warm start | Done |
| Sum list lengths instead of reading stored offsets | 1.2 instead of 0.6 ns per row of a list column | Done |
| Write the digits of long integers on the stack, without a scratch array | 48 to 54 instead of 38 to 49 ns per 19-digit integer | Reverted |
| Filter lists with Arrow's own kernel | 104 instead of 108 ns per row of the retail table | Not done: lists of string views still need the recursion |
| Drop the vector loop of feature version 1 | Not measured. Exports of release 0.1.0 would predict text more slowly | Not done |
| Compare requests with the profiles field by field, as inspection does | Not measured. Several array operations per field and request | Not done |

## Dicts that stand for maps

Predicting each row alone, for every column type and kind of frame, showed that a dict's prediction could depend on
the other rows. Dicts became a struct, which has one key order for all rows and cannot tell a null value from an
absent key, and a batch of only `{}` became nulls. Nothing in a dict says whether it is a map, so the types that training
stored for the expressions decide. This added more lines than any one removal saved.
