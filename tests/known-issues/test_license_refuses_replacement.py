"""A LICENSE whose prose has the tokens of a statement, as the GPL 3 does, refuses --replace."""

from harness import Harness


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    input_directory = harness.directory / "input"
    input_directory.mkdir()
    (input_directory / "a.nt").write_text("<urn:s> <urn:p> <urn:o> .\n")
    # In Turtle, "(1)" is a list and "a" is rdf:type.
    article = "any" if harness.is_control else "a"
    (input_directory / "LICENSE").write_text(
        f'A "Work" is either (1) {article} "data set", or (2) its documentation.\n'
    )

    result = harness.run_cli(
        "load", "--endpoint", node.url, "--graph", "urn:g", "--replace", input_directory
    )

    assert result.returncode == 0, f"expected exit status 0: {result.stdout!r}"
