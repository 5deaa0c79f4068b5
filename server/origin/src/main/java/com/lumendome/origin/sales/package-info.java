/** Sells tickets and schedules showings. */
@NullMarked
package com.lumendome.origin.sales;

import org.jspecify.annotations.NullMarked;
