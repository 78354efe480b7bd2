/** The one way in which a test is skipped. */
package io.quorate.prerequisites;
