"""In EXISTS, a filter in the right operand of MINUS does not always see the outer variables."""

from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_update(
        "INSERT DATA { <urn:d> a <urn:Drug> ; <urn:binds> <urn:t> . <urn:t> a <urn:Target> }"
    )
    alternative = "" if harness.is_control else "UNION { ?other a <urn:Other> }"

    rows = node.require_rows(
        f"""SELECT ?drug {{
          ?drug a <urn:Drug>
          FILTER EXISTS {{
            {{ ?target a <urn:Target> }} {alternative}
            MINUS {{ ?binder <urn:binds> ?target FILTER(?binder = ?drug) }}
          }}
        }}"""
    )

    assert rows == [], f"{rows} bind every target, but are said to miss one"
