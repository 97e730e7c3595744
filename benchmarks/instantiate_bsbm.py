#!/usr/bin/env python3
"""Prints BSBM's business intelligence queries with fixed parameters, for time_queries.py.

BSBM's own driver does not compare answers.
"""

import argparse
import re
from pathlib import Path

INSTANCES = "http://www4.wiwiss.fu-berlin.de/bizer/bsbm/v01/instances/"
COUNTRIES = "http://downlode.org/rdf/iso-3166/countries#"
PARAMETERS = {
    "ConsecutiveMonth_0": "2008-01-01",
    "ConsecutiveMonth_1": "2008-02-01",
    "ConsecutiveMonth_2": "2008-03-01",
    "Country": f"<{COUNTRIES}US>",
    "Country1": f"<{COUNTRIES}US>",
    "Country2": f"<{COUNTRIES}JP>",
    "Producer": f"<{INSTANCES}dataFromProducer1/Producer1>",
    "Product": f"<{INSTANCES}dataFromProducer1/Product1>",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bsbm_tools", type=Path, help="as for bsbm.sh")
    parser.add_argument("product_types", type=int, nargs="+", help="such as 2 20 200")
    options = parser.parse_args()
    for path in sorted((options.bsbm_tools / "queries/bi").glob("query?.txt")):
        text = " ".join(re.sub(r"(?m)\s#.*$", "", path.read_text("utf-8")).split())
        for name, value in PARAMETERS.items():
            text = text.replace(f"%{name}%", value)
        if "%ProductType%" not in text:
            print(path.stem, text)
            continue
        for number in options.product_types:
            product_type = f"<{INSTANCES}ProductType{number}>"
            print(f"{path.stem}-type{number}", text.replace("%ProductType%", product_type))


if __name__ == "__main__":
    main()
