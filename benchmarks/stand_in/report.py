"""Formats the results: one table with a column per step, and then the details of each step."""

import functools
import math

import details
from results import Step
from summary import SECTIONS, Column, measure_driver_contention, summarize_step

PROBLEM_LIMIT = 8

# Above one of these values, a driver's latencies include too much of its own delay.
MAXIMUM_DRIVER_WITHHELD_SHARE = 0.4
MAXIMUM_DRIVER_DELAY_MILLIS = 20


def format_cell(value: str | float) -> str:
    if isinstance(value, str):
        return value
    if math.isnan(value):
        return ""
    return f"{value:,.0f}" if abs(value) >= 99.95 else f"{round(value, 3):.3g}"


def format_table(table: details.Table) -> str:
    rows = [[format_cell(value) for value in row] for row in table]
    widths = [max(map(len, cells)) for cells in zip(*rows)]
    return "".join(
        "  ".join([label.ljust(widths[0]), *map(str.rjust, cells, widths[1:])]).rstrip() + "\n"
        for label, *cells in rows
    )


def list_warnings(step: Step) -> list[str]:
    examples = [problem for report in step.reports for problem in report["problems"]]
    examples.sort(key=lambda problem: not problem.startswith("WRONG"))
    return (
        step.problems[:PROBLEM_LIMIT]
        + examples[:PROBLEM_LIMIT]
        + [
            f"CONTENDED DRIVER {host}: {share:.0%} of its CPU demand was withheld, "
            f"and it sent 1% of its requests over {delay:.0f} ms late"
            for host, (share, delay) in measure_driver_contention(step).items()
            if share > MAXIMUM_DRIVER_WITHHELD_SHARE or delay > MAXIMUM_DRIVER_DELAY_MILLIS
        ]
    )


@functools.cache
def format_step(step: Step) -> tuple[Column, str]:
    """Returns the step's column and its details. The report is rewritten after every step."""
    tables = [
        details.tabulate_load_phases(step),
        details.tabulate_receiving_nodes(step),
        details.tabulate_windows(step),
        details.tabulate_commit_phases(step),
        details.tabulate_analytic_queries(step),
    ]
    texts = [format_table(table) for table in tables if table]
    if warnings := list_warnings(step):
        texts.append("".join(warning[:1000] + "\n" for warning in warnings))
    return summarize_step(step), f"\n== {step.name}\n" + "\n".join(texts) if texts else ""


def format_report(steps: list[Step]) -> str:
    columns, texts = zip(*map(format_step, steps))
    rows = dict.fromkeys(row for column in columns for row in column)
    table: details.Table = [["", *(step.name for step in steps)]]
    for row in sorted(rows, key=lambda row: SECTIONS.index(row[0])):
        table.append([": ".join(row), *(column.get(row, "") for column in columns)])
    return format_table(table) + "".join(texts)
