/** Real films for the simulator: their tiles as a table, and one untiled stream to compare with. */
@NullMarked
package com.lumendome.lab.film;

import org.jspecify.annotations.NullMarked;
