# Rows to score from Python objects

## Problem

Dicts were converted to one Arrow struct per column, and the model's fields were then selected from it. A struct has the keys of
all rows, and null for an absent one. So the other rows of a call decided whether a key was absent, in which letter case it
matched, and whether its serving value applied. Distinct keys took quadratic memory: 7 GB for 30,000 objects.

## Options

| Option | Result |
| --- | --- |
| Refuse very sparse structs | Refuses ordinary objects with a map by id, and leaves the dependence on other rows |
| Drop unread keys, then build the struct | Rows with `device.os` as a key still lose against rows with a `device` object |
| Select each of the model's names from each row | Chosen. Only models that were trained on JSON did this before |

An expression that reads a whole object gets the members of its training type, or JSON text if that type is a string. Training
still converts every key, because it has no types yet.

## A null parent

A record with `"page": null` could have the serving value of `page.position`, or a missing value. JSON lines gave the first, and a
Parquet struct with that field the second. Missing was first chosen for all formats, because training never saw a position without a
page. But a table turns an absent parent into a null one, so requests without any position had one prediction as
records and another as a table. Counting every null parent as an empty object failed too: logs with positions then had one prediction
as Parquet and another as a data frame. No rule by row fits both, because a table cannot tell null from absence. A null parent is
therefore missing in every form. An exception for a struct type that lacks the field was
[tried and undone](bugs/null-parent-depends-on-format.md).

## The rule for a dotted name

Four fixes in turn each caused a regression, because no rule was written down and each reader had its own test for a parent. The rule is now:

1. A row that has the name keeps its value, also null.
2. The name is missing below a null in place of an object from which training read it, unless a flat member has a value in that row.
3. Any other row has the serving value.

`list_parent_paths` gives those objects to the readers of Arrow, JSON lines and Python objects. `tests/service/serving/test_serving_value_rule.py`
checks them against an oracle in plain Python, for names of two to four parts in every division into keys, with and without an unrelated neighbor.

| Option | Result |
| --- | --- |
| No second clause | Needs no record, but a log's null parent would have a position that training and `evaluate` never give it |
| One flag for each name | A null `ctx.page` hides the key `page.position` of `ctx` |
| Parents by name and level | Chosen |

Exports of earlier releases have no record. Every prefix counts as a parent there, unless the model reads one as a value or the feature had no missing
value. On 20 exports of 785eb06d and 292 rows in 7 forms (measured), that release gave 148 rows more than one result. Of the other 144, two
change: an unrelated list in place of a guessed parent is now refused as a list.

## Absent keys

A key that all dicts of a call lack is either sparse or misspelled. It is accepted if training had missing values in that column.
A field's profile tells that. For the inputs of expressions and crosses, workers record `MISSING` in `object_paths`, so in earlier
exports those stay required. The price is that a misspelled sparse key gives only the note about missing values, unless the known
keys of JSON reveal it.

## What still depends on the call

- A key that was never missing in the sample of training is missing beside a row that has it, and refused otherwise.
- After training on JSON, a nested key in another letter case matches only if no row has the exact one. Otherwise it is refused,
  or absent if it is optional, as in a file.
- `pyarrow.table` and pandas fill absent keys with nulls before `predict` sees them.
