/**
 * Admission, ordering, acknowledgement and delivery of changes.
 *
 * <p>This package assembles the subpackages, each of which uses only earlier ones: {@code
 * committed}, {@code delivery}, {@code relay}, {@code snapshot}, {@code leader}, {@code admission},
 * {@code coordination}.
 */
package org.nunatak.sequencer;
