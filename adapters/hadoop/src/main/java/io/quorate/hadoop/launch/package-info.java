/**
 * Starts a Hadoop driver in a class loader of its own. This package is all that the two sides share, so it uses
 * nothing of Hadoop's.
 */
package io.quorate.hadoop.launch;
