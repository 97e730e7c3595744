"""A LICENSE whose prose has the tokens of a statement, as the GPL 3 does, is skipped."""

from harness import Harness


def run_test(harness: Harness) -> None:
    # In Turtle, "(1)" is a list and "a" is rdf:type.
    article = "any" if harness.is_control else "a"
    text = f'A "Work" is either (1) {article} "data set", or (2) its documentation.\n'
    assert_file_is_skipped(harness, "LICENSE", text)


def assert_file_is_skipped(harness: Harness, file_name: str, text: str) -> None:
    (node,) = harness.start_cluster(1)
    input_directory = harness.directory / "input"
    input_directory.mkdir()
    (input_directory / "a.nt").write_text("<urn:s> <urn:p> <urn:o> .\n")
    (input_directory / file_name).write_text(text)

    result = harness.run_cli(
        "load", "--endpoint", node.url, "--graph", "urn:g", "--replace", input_directory
    )

    assert result.returncode == 0, f"expected exit status 0: {result.stdout!r}"
