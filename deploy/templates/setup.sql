CREATE ROLE crashpoint LOGIN PASSWORD '@ledger_password@';
CREATE DATABASE crashpoint OWNER crashpoint;
