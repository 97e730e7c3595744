# A typographic quote ended a phrase that an ASCII quote began

**Found by.** An independent reviewer of the fixes (a model). It was a regression of the fixes of the search syntax, and was never released.

**How it showed.** The search `"The “gold standard” assay"` found `The price of copper`, and `5” disk` got 400.

**Cause.** `WordQueryParser` treated all four double quotes as one character.

**Fix.** Each opening quote has its own closing quotes, and typographic ones nest. A typographic quote opens a phrase only at the start of an
operand, and is punctuation elsewhere.

**Test.** Five more searches in `RankedSearchTest`.
