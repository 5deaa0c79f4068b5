# Fixed shares
