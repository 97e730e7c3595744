"""Relative IRIs resolve wrongly against a file: base without an authority, or in IRI() and urn:."""

from harness import Harness

# The base, an expression, and its value by RFC 3986.
CASES = [
    ("file:a", "<x>", "file:x"),
    ("file:/a/b", "<x>", "file:/a/x"),
    ("urn:a:b", "IRI('#x')", "urn:a:b#x"),
]
CONTROL_CASES = [("file:///a/b", "<x>", "file:///a/x"), ("urn:a:b", "<#x>", "urn:a:b#x")]


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    cases = CONTROL_CASES if harness.is_control else CASES

    failed_bases = [
        base
        for base, expression, expected in cases
        if node.require_rows(f"BASE <{base}> SELECT ({expression} AS ?iri) {{}}") != [[expected]]
    ]

    assert not failed_bases, f"the results are wrong for the bases {failed_bases}"
