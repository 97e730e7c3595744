package org.nunatak.query.stage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The decisions of one planning pass that depend on estimates, in the order in which they are made.
 * The number of options of each must depend only on earlier decisions, so that a node with other
 * estimates derives the same stages from the same options.
 */
final class Choices {
  private final List<Integer> fixedOptions;
  private final List<Integer> options = new ArrayList<>();
  private final IntArrayList searchedOptionCounts = new IntArrayList();

  /** The first decisions are {@code fixedOptions}, and later ones take their preferred option. */
  Choices(List<Integer> fixedOptions) {
    this.fixedOptions = fixedOptions;
  }

  /** Returns an option below {@code optionCount}. A search compares all of them by their cost. */
  int chooseOption(int preferredOption, int optionCount) {
    searchedOptionCounts.add(optionCount);
    options.add(
        options.size() < fixedOptions.size() ? fixedOptions.get(options.size()) : preferredOption);
    return options.getLast();
  }

  boolean chooseByCost(boolean isPreferred) {
    return chooseOption(isPreferred ? 1 : 0, 2) == 1;
  }

  /** Records a decision whose reasons the cost model lacks, so that no search changes it. */
  boolean chooseByRule(boolean isPreferred) {
    return chooseByRule(isPreferred ? 1 : 0) == 1;
  }

  int chooseByRule(int preferredOption) {
    return chooseOption(preferredOption, 0);
  }

  List<Integer> getOptions() {
    return List.copyOf(options);
  }

  /** Returns the options before {@code index}, followed by each other option of that decision. */
  List<List<Integer>> listAlternatives(int index) {
    return IntStream.range(0, searchedOptionCounts.getInt(index))
        .filter(option -> option != options.get(index))
        .mapToObj(
            option -> Stream.concat(options.stream().limit(index), Stream.of(option)).toList())
        .toList();
  }
}
