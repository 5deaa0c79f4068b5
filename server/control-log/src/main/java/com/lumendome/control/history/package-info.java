/**
 * A node's copy of the log: its entries, its snapshot, the state that they give, and their file.
 */
@NullMarked
package com.lumendome.control.history;

import org.jspecify.annotations.NullMarked;
