"""Some functions give a wrong value or an error for extreme numbers, years and durations."""

from harness import Harness

PREFIXES = """PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
PREFIX fn: <http://www.w3.org/2005/xpath-functions#>"""

# A condition that must be true, its extreme operand, and an ordinary one.
CASES = [
    ("xsd:double(xsd:string({0})) = {0}", "5.9604644775390625e-08", "0.5e0"),
    ("fn:round({0}, -1) > {0}", "9223372036854775807", "7"),
    ("fn:round-half-to-even({0}, -1) > {0}", "9223372036854775807", "7"),
    ("fn:seconds-from-time('00:00:0{0}'^^xsd:time) = {0}", "0.123456789", "0.123"),
    ("fn:year-from-date('{0}-01-01'^^xsd:date) = {0}", "-13798000000", "2000"),
    ("'P{0}D'^^xsd:dayTimeDuration > 'P1D'^^xsd:dayTimeDuration", "3000000000", "3"),
]


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    conditions = [
        template.format(ordinary if harness.is_control else extreme)
        for template, extreme, ordinary in CASES
    ]

    failed_conditions = [
        condition
        for condition in conditions
        if node.require_rows(f"{PREFIXES} SELECT ({condition} AS ?value) {{}}") != [["true"]]
    ]

    assert not failed_conditions, f"{len(failed_conditions)} are not true: {failed_conditions}"
