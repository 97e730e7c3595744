# Term IDs

## Problem

Every join, filter and index works on 64-bit IDs, and an ID's encoding can never change. The layout has
to let filters run without the lexicon, keep range filters as key ranges, and return each term exactly as
it was written.

## Decision

A zero sign bit, a 5-bit tag and a 58-bit payload (`TermIds`). The tag of a minted ID is the kind of its
term, so `isIRI`, `isLiteral` and "can this be a number?" need no lookup, and a numeric range filter scans
five inline intervals plus the one interval of minted numerics.

These choices were made from the requirements. No alternative was built or timed.

| Question | Options | Choice and reason |
|---|---|---|
| Which spellings are inline? | Only XSD canonical forms; or value in the high bits and spelling in the low bits | The second. Dumps write `1.50`, `0.0015` and `1.5e-03`, none of which is canonical. It costs 3 bits for decimals and 7 for doubles |
| Doubles | IEEE bits truncated to 58; or decimal floating point | Decimal, 12 digits. Truncated bits lose `0.1` and cannot give back the written digits |
| Derived integer types | A tag or interval per type; or one tag with the type in the low 4 bits | One tag, so a filter has one interval instead of 12 |
| dateTime order | Local time; UTC | UTC, so the interval is exact. Dates keep their local day, and their interval is two days wider |
| Language tag case | Lower case; BCP 47 case | BCP 47. Either gives one ID, but `en-US` comes back as most files write it, and as Jena returns it |
| Datatype in term bytes | Always the IRI; a type byte for 27 XSD types | The type byte: 30 to 50 bytes less per term, and the kind follows from the first byte |

## The template rule

The risk is a prefix that is itself an identifier, which makes one template per IRI. The rule rejects any
digit in the prefix, except one in the host name (`w3id.org`, `bio2rdf.org`), and requires the last segment
to look like a type name: at most 20 letters, two separators and two case changes, and not only hexadecimal
letters. It rejects hashes, UUIDs, DOIs, `paper/12/author/3` and UniProt's `Q9Y6K9`.

It is conservative: a versioned namespace such as `/v1/item7` is minted, although one template would do.
It is also not airtight: `resource/Apollo_11` gets a template of its own. No pure function of one IRI can
tell these from `GO_0008150`, so the number of templates is capped at 2^18, after which new prefixes are
minted.
