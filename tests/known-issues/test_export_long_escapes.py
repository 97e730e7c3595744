"""load refuses an export in which the escapes of a literal exceed the line limit."""

from harness import Harness
from preconditions import require_condition

# Each U+0001 takes six bytes in an export.
CHARACTER_COUNT = 8_000_000


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    character = "x" if harness.is_control else "\x01"
    input_path = harness.directory / "input.nt"
    input_path.write_text(f'<urn:s> <urn:p> "{character * CHARACTER_COUNT}" .\n')
    result = harness.run_cli("load", "--endpoint", node.url, input_path)
    require_condition(result.returncode == 0, f"the first load failed: {result.stdout!r}")
    result = harness.run_cli("export", "--endpoint", node.url, "--output", "export.nq")
    require_condition(result.returncode == 0, f"the export failed: {result.stdout!r}")

    result = harness.run_cli("load", "--endpoint", node.url, "export.nq")

    assert result.returncode == 0, f"the load of the export failed: {result.stdout!r}"
