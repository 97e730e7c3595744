package org.nunatak.bench.graph;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.util.List;

/** Word lists, and the functions that turn a hash into text. */
public final class Texts {
  public static final ImmutableList<String> WORDS =
      splitWords(
          """
          protein cell expression receptor kinase inhibitor binding activity human cancer signaling
          pathway gene regulation response tumor growth factor membrane transport synthesis analysis
          structure function domain complex mutation variant therapy clinical patient resistance
          metabolism mitochondrial nuclear apoptosis autophagy inflammation immune antibody antigen
          enzyme substrate ligand agonist antagonist selective potent novel oral chronic acute
          cardiac hepatic renal neuronal synaptic vascular epithelial stem differentiation migration
          adhesion phosphorylation methylation transcription translation splicing repair replication
          chromatin ribosome channel calcium sodium glucose lipid insulin cytokine interferon viral
          bacterial plasma serum tissue murine model screening assay profile biomarker cohort
          randomized efficacy safety dose toxicity clearance oxidative stress degradation ubiquitin
          protease peptide allosteric covalent fibrosis sepsis diabetes leukemia lymphoma melanoma
          glioma carcinoma metastasis angiogenesis hypoxia senescence microbiome genome
          α-helix β-catenin NF-κB 5µM\
          """);
  public static final ImmutableList<String> EVIDENCE_CODES =
      splitWords("IEA IDA IPI ISS IMP TAS IGI");
  public static final ImmutableList<String> MEASURES =
      splitWords("IC50 Ki EC50 Kd Potency Inhibition");
  public static final ImmutableList<String> TRIAL_STATUSES =
      splitWords("completed recruiting terminated withdrawn suspended");
  static final ImmutableList<String> ASSAY_TYPES = splitWords("binding functional ADME toxicity");
  static final ImmutableList<String> ORGANISMS =
      splitWords("human mouse rat zebrafish yeast fly worm chicken pig macaque");
  static final ImmutableList<String> COUNTRIES =
      splitWords("US CN GB DE JP FR CA IT IN AU ES KR NL BR CH SE DK BE PL ZA");
  static final ImmutableList<String> AMINO_ACIDS =
      splitWords("L A G V S E I K R D T P N Q F Y M H C W");
  static final ImmutableList<String> SMILES_FRAGMENTS =
      splitWords("C CC c1ccccc1 N O C(=O) C(=O)N (F) (Cl) S(=O)(=O) [C@@H] /C=C\\ C#N n1ccnc1");
  private static final ImmutableList<String> SYLLABLES =
      splitWords("an be ca do el fi ga ho in ju ka li mo na or pe qui ra so ta ul vi wen xa yo zé");

  private Texts() {}

  private static ImmutableList<String> splitWords(String text) {
    return ImmutableList.copyOf(Splitter.onPattern("\\s+").split(text));
  }

  /** Selects one of {@code values}, preferring the first ones. */
  public static String selectSkewed(List<String> values, long hash) {
    return values.get(Hashing.reduceSkewed(hash, values.size()));
  }

  static String joinSelections(List<String> values, long hash, int count, String separator) {
    StringBuilder text = new StringBuilder(count * 8);
    for (int index = 0; index < count; index++) {
      text.append(index == 0 ? "" : separator)
          .append(selectSkewed(values, Hashing.mix(hash, index)));
    }
    return text.toString();
  }

  static String createSentence(long hash, int wordCount) {
    return joinSelections(WORDS, hash, wordCount, " ");
  }

  /** Returns 60 to 250 words, with a line break and quotation marks. */
  static String createAbstract(long hash) {
    return "Background: \""
        + createSentence(hash, 10)
        + "\".\nResults: "
        + createSentence(~hash, 50 + Hashing.reduceSkewed(hash, 190))
        + ".";
  }

  static String createName(long hash, int syllableCount) {
    String name = joinSelections(SYLLABLES, hash, syllableCount, "");
    return Character.toUpperCase(name.charAt(0)) + name.substring(1);
  }
}
