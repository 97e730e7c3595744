"""The limit that a query exceeds first must not tell a restricted reader a hidden term."""

import os

from harness import Harness
from preconditions import require_condition

GUESS = '"patient Baker"'
DECOYS = [f'"decoy {index}"' for index in range(200)]
DECOY_ROWS = " ".join(f"({decoy} false)" for decoy in DECOYS)
COMBINING_MARKS = "\u0301" * 11_000
TEXT = f'CONCAT(STR(?isGuess), "{COMBINING_MARKS}")'
# The guess exceeds the limit of a normalization, and each decoy a limit of memory.
QUERY = f"""
    SELECT ?term {{
      VALUES ?term {{ {" ".join(DECOYS)} {GUESS} }}
      OPTIONAL {{ VALUES (?term ?isGuess) {{ {DECOY_ROWS} ({GUESS} true) }} }}
      FILTER(STRLEN(IF(?isGuess,
        <http://www.w3.org/2005/xpath-functions#normalize-unicode>({TEXT}),
        REPLACE({TEXT}, ".", "{COMBINING_MARKS}"))) > 0)
    }}"""


def run_test(harness: Harness) -> None:
    secrets = harness.directory / "secrets"
    harness.require_cli("credentials", "create", secrets)
    os.environ["NUNATAK_TOKEN_FILE"] = str(secrets / "admin.token")
    options = ["--credentials", str(secrets / "node"), "--https", "false"]
    (node,) = harness.start_cluster(1, [*options, "--anonymous-role", "restricted"])
    harness.require_cli(
        "roles", "set", "public", "--endpoint", node.url, "--user", "(anonymous)", "--read", "urn:a"
    )
    headers = {"Content-Type": "application/sparql-query"}
    expected = node.send_request("POST", "/sparql", QUERY, headers)
    require_condition(expected.status == 413, f"the query exceeds no limit: {expected}")

    hidden_term = '"other"' if harness.is_control else GUESS
    update = f"INSERT DATA {{ GRAPH <urn:hidden> {{ <urn:s> <urn:p> {hidden_term} }} }}"
    harness.require_cli("update", "--endpoint", node.url, update)

    actual = node.send_request("POST", "/sparql", QUERY, headers)
    assert actual.body == expected.body, f"a hidden statement changed {expected} to {actual}"
