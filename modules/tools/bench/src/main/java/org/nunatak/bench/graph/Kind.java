package org.nunatak.bench.graph;

/** The entity classes of the generated graph. */
public enum Kind {
  TERM("BiologicalProcess", "obo/GO_", 7, 0.5, false),
  DISEASE("Disease", "obo/MONDO_", 7, 0.3, false),
  GENE("Gene", "ncbigene/", 1, 4, false),
  PROTEIN("Protein", "uniprot/", 0, 6, false),
  COMPOUND("Compound", "chembl/molecule/CHEMBL", 1, 12, true),
  ASSAY("Assay", "chembl/assay/CHEMBL", 1, 5, false),
  ACTIVITY("Activity", "activity/", 0, 60, true),
  TRIAL("Trial", "clinicaltrials/NCT", 8, 2, false),
  PAPER("Paper", "pubmed/", 1, 22, true),
  AUTHOR("Author", "person/", 0, 20, true),
  INSTITUTION("Institution", "institution/", 0, 0.2, false),
  JOURNAL("Journal", "journal/", 0, 0.1, false);

  public final String classIri;
  final String iriPrefix;

  /** The zero-padded width of the number in an IRI, or 0 if IRIs are not prefix plus number. */
  final int numberWidth;

  /** The relative number of entities. */
  final double weight;

  /** Whether nightly deltas add entities. */
  final boolean grows;

  Kind(String className, String iriPath, int numberWidth, double weight, boolean grows) {
    this.classIri = Vocabulary.SCHEMA + className;
    this.iriPrefix = Vocabulary.RESOURCE + iriPath;
    this.numberWidth = numberWidth;
    this.weight = weight;
    this.grows = grows;
  }
}
