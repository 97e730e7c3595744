/** Lets a replaced graph keep the blank nodes whose statements have not changed. */
package org.nunatak.load.blank;
